package main

import "net"

func main() { println(net.JoinHostPort(host, "0")) }
