// Package socket sets and reads what Linux knows of a TCP connection on a link.
package socket
