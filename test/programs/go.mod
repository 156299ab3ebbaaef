// This file keeps Go tools out of node_modules.
module example.org/entente/test/programs
