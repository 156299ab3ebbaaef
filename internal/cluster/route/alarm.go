package route

import "example.org/entente/internal/platform/alarm"

// AlarmCopied is raised by a gateway or a store that finds a copy of a network running.
var AlarmCopied = alarm.Declare("network_copied", alarm.Page)
