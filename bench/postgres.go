package main

import _ "example.com/lodestar/bench/postgres"
