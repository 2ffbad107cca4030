apiVersion: v2
name: lodestar
description: One region of a Lodestar fleet, a read-through cache with bounded staleness and a hard origin budget
type: application
version: 0.1.0
kubeVersion: ">=1.29.0-0"
