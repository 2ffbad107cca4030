package config

import (
	"slices"
	"strings"
	"testing"

	"example.com/lodestar/internal/security/pki"
)

const (
	singleOrigin   = `server = { region = "us", host = "10.0.0.1" }`
	originReplicas = `replicas = [{ region = "us", host = "10.0.0.1" }, { region = "eu", host = "10.0.1.1" }]`
)

func TestFirstOriginReplicaKeepsTheSingleOriginsName(t *testing.T) {
	fleet, err := loadText(t, t.TempDir(), strings.Replace(validFile, singleOrigin, originReplicas, 1))
	if err != nil {
		t.Fatal(err)
	}
	if servers := fleet.ListServers(pki.RoleOrigin); len(servers) != 2 || servers[0].Name != "origin" || servers[1].Name != "origin-1" || servers[1].RPCAddr != "10.0.1.1:7412" {
		t.Errorf("origins = %+v, expected origin and origin-1", servers)
	}
	if hosts := fleet.ListCertificateHosts()[pki.RoleOrigin]; !slices.Contains(hosts, "10.0.1.1") {
		t.Errorf("hosts of the origin's certificate = %v, expected those of both replicas", hosts)
	}
}

func TestLoadNamesAWrongOriginReplica(t *testing.T) {
	for _, test := range []struct{ replacement, expectedError string }{
		{singleOrigin + "\n" + originReplicas, `:4: origin.replicas is a list of 2, expected either it or the single origin "10.0.0.1"`},
		{strings.Replace(originReplicas, "eu", "ap", 1), `:3: origin.replicas[1].region is "ap"`},
		{strings.Replace(originReplicas, "10.0.1.1", "10.0.0.1", 1), ":3: origin.replicas[1].http_port is 7411, expected a port that is free"},
	} {
		_, err := loadText(t, t.TempDir(), strings.Replace(validFile, singleOrigin, test.replacement, 1))
		if err == nil || !strings.Contains(err.Error(), FileName+test.expectedError) {
			t.Errorf("error = %v, expected %q", err, test.expectedError)
		}
	}
}
