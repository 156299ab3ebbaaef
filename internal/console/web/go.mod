// This file keeps Go tools out of node_modules.
module entente/internal/console/web
