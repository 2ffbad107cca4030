// Package statefulset tells a pod of a Kubernetes StatefulSet why it is stopping.
// A restart and a scale-down send the same signal, and only the API server knows which it is.
package statefulset

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"strconv"

	"example.com/lodestar/internal/security/pki"
)

var podNamePattern = regexp.MustCompile(`^([a-z0-9][-a-z0-9.]*)-([0-9]{1,9})$`)

// Pod is a member of a StatefulSet whose ordinals start at 0. Its text form is the pod's name.
type Pod struct {
	setName string
	ordinal int
}

// UnmarshalText parses a pod's name.
func (p *Pod) UnmarshalText(text []byte) (err error) {
	parts := podNamePattern.FindStringSubmatch(string(text))
	if parts == nil {
		return fmt.Errorf("the pod's name is %q, expected STATEFUL_SET-ORDINAL, such as lodestar-cache-0", text)
	}
	p.setName = parts[1]
	p.ordinal, err = strconv.Atoi(parts[2])
	return err
}

// APIServer is the address of an API server, and the directory with a service account's token, ca.crt and namespace.
type APIServer struct{ Address, AccountDirectory string }

// GetInClusterServer returns what Kubernetes gives to every pod.
func GetInClusterServer() APIServer {
	return APIServer{
		Address:          net.JoinHostPort(os.Getenv("KUBERNETES_SERVICE_HOST"), os.Getenv("KUBERNETES_SERVICE_PORT")),
		AccountDirectory: "/var/run/secrets/kubernetes.io/serviceaccount",
	}
}

// IsScaledDown reports whether the StatefulSet continues without pod. It is false for a scale of 0, which leaves no successor.
func (s APIServer) IsScaledDown(ctx context.Context, pod Pod) (bool, error) {
	token, tokenError := os.ReadFile(filepath.Join(s.AccountDirectory, "token"))
	namespace, namespaceError := os.ReadFile(filepath.Join(s.AccountDirectory, "namespace"))
	trust, trustError := pki.LoadTrust(filepath.Join(s.AccountDirectory, "ca.crt"))
	if err := errors.Join(tokenError, namespaceError, trustError); err != nil {
		return false, err
	}
	target := url.URL{Scheme: "https", Host: s.Address, Path: fmt.Sprintf("/apis/apps/v1/namespaces/%s/statefulsets/%s/scale", namespace, pod.setName)}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, target.String(), nil)
	if err != nil {
		return false, err
	}
	request.Header.Set("Authorization", "Bearer "+string(token))
	client := http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: trust}, DisableKeepAlives: true}}
	response, err := client.Do(request)
	if err != nil {
		return false, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return false, fmt.Errorf("GET %s: the status is %s, expected 200", &target, response.Status)
	}
	var scale struct{ Spec struct{ Replicas int } }
	if err := json.NewDecoder(response.Body).Decode(&scale); err != nil {
		return false, fmt.Errorf("GET %s: %w", &target, err)
	}
	return scale.Spec.Replicas > 0 && pod.ordinal >= scale.Spec.Replicas, nil
}
