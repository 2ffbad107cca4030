// Package kubernetes tests the image and the Helm chart on a minicluster. Its tests need the build
// tag kubernetes, and root; docs/operate/kubernetes.md says what they cover.
package kubernetes
