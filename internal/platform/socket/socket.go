// Package socket dials names, and sets and reads what Linux knows of a TCP connection on a link.
package socket
