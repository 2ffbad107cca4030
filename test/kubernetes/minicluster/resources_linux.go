package minicluster

import "encoding/json"

// These types have the fields of the Kubernetes API that this package acts on.

type pod struct {
	metadata `json:"metadata"`
	Spec     struct {
		Hostname, Subdomain, RestartPolicy, ServiceAccountName string
		EnableServiceLinks                                     bool
		SecurityContext                                        struct{ RunAsUser, RunAsGroup, FSGroup int }
		InitContainers, Containers                             []container
		Volumes                                                []volume
	}
}

type container struct {
	Name, Image   string
	Command, Args []string
	Env           []struct {
		Name, Value string
		ValueFrom   *struct{ FieldRef struct{ FieldPath string } }
	}
	Ports []struct {
		Name          string
		ContainerPort int
	}
	VolumeMounts []struct {
		Name, MountPath string
		ReadOnly        bool
	}
	Resources                                   struct{ Limits map[string]string }
	SecurityContext                             struct{ ReadOnlyRootFilesystem bool }
	StartupProbe, LivenessProbe, ReadinessProbe *probe
	Lifecycle                                   json.RawMessage
}

type probe struct {
	HTTPGet, TCPSocket *struct {
		Path, Scheme string
		// Port is a name or a number.
		Port any
	}
	InitialDelaySeconds, PeriodSeconds, TimeoutSeconds, FailureThreshold int
}

type volume struct {
	Name                  string
	PersistentVolumeClaim *struct{ ClaimName string }
	ConfigMap, Secret     *fileSource
	Projected             *struct {
		DefaultMode int
		Sources     []projection
	}
}

type projection struct {
	ConfigMap, Secret   *fileSource
	ServiceAccountToken *struct{ Path string }
	DownwardAPI         *struct {
		Items []struct {
			Path     string
			FieldRef struct{ FieldPath string }
		}
	}
}

type fileSource struct {
	Name, SecretName string
	DefaultMode      int
	Items            []struct{ Key, Path string }
}

type configMap struct {
	metadata `json:"metadata"`
	Data     map[string]string
}

type secret struct {
	metadata `json:"metadata"`
	Data     map[string][]byte
}

type claim struct {
	metadata `json:"metadata"`
	Spec     struct {
		AccessModes []string
		VolumeName  string
		Resources   struct{ Requests object }
	}
}

type servicePort struct {
	Name string
	Port int
}

type service struct {
	metadata `json:"metadata"`
	Spec     struct {
		ClusterIP string
		Ports     []servicePort
	}
}

type endpointSlice struct {
	metadata  `json:"metadata"`
	Ports     []servicePort
	Endpoints []struct {
		Addresses  []string
		Hostname   string
		Conditions struct{ Ready bool }
	}
}
