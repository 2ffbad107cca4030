// Package minicluster runs Kubernetes workloads without a container engine. The API server, etcd, the
// controller manager and the scheduler are the real programs. This package stands in for the kubelet,
// the volume provisioner, kube-proxy and DNS: each pod is a process in its own namespaces, under
// the image's read-only root.
//
// It needs Linux and root, and a process that has network, mount and PID namespaces of its own.
package minicluster
