package minicluster

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"sync"
)

// object is the JSON of a request.
type object = map[string]any

const allNamespaces = "*"

var errNotFound = errors.New("not found")

type metadata struct {
	Name, Namespace, UID       string
	Labels                     map[string]string
	DeletionGracePeriodSeconds *int
}

func (m metadata) getMetadata() metadata { return m }

func (m metadata) getKey() string { return m.Namespace + "/" + m.Name }

// sendRequest returns the body of a successful response.
func (c *Cluster) sendRequest(method, path string, body any) (io.ReadCloser, error) {
	var content bytes.Buffer
	if body != nil {
		if err := json.NewEncoder(&content).Encode(body); err != nil {
			return nil, err
		}
	}
	request, err := http.NewRequest(method, "https://"+apiAddress+path, &content)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+c.token)
	if method == http.MethodPatch {
		request.Header.Set("Content-Type", "application/merge-patch+json")
	}
	response, err := c.client.Do(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode < http.StatusMultipleChoices {
		return response.Body, nil
	}
	defer response.Body.Close()
	// A conflict means that a successor has the object's name.
	if response.StatusCode == http.StatusNotFound || response.StatusCode == http.StatusConflict {
		return nil, fmt.Errorf("%s %s: %w", method, path, errNotFound)
	}
	text, _ := io.ReadAll(response.Body)
	return nil, fmt.Errorf("%s %s: %s: %s", method, path, response.Status, text)
}

// callAPI decodes the response into result, unless that is nil.
func (c *Cluster) callAPI(method, path string, body, result any) error {
	response, err := c.sendRequest(method, path, body)
	if err != nil {
		return err
	}
	defer response.Close()
	if result == nil {
		_, err = io.Copy(io.Discard, response)
		return err
	}
	return json.NewDecoder(response).Decode(result)
}

type resource interface{ getMetadata() metadata }

// mirror is a copy of all objects of one kind, which a watch keeps current.
type mirror[T resource] struct {
	mutex   sync.Mutex
	objects map[string]T
}

// startWatch calls onAdded, unless it is nil, in a new goroutine for each object that appears.
func (m *mirror[T]) startWatch(c *Cluster, path string, onAdded func(T)) error {
	m.objects = map[string]T{}
	stream, err := c.sendRequest(http.MethodGet, path+"watch=true&resourceVersion=0&timeoutSeconds=86400", nil)
	if err != nil {
		return err
	}
	go func() {
		defer stream.Close()
		for decoder := json.NewDecoder(stream); ; {
			var event struct {
				Type   string
				Object T
			}
			if err := decoder.Decode(&event); err != nil {
				c.reportFault("", fmt.Errorf("watch %s: %w", path, err))
				return
			}
			m.mutex.Lock()
			m.objects[event.Object.getMetadata().getKey()] = event.Object
			if event.Type == "DELETED" {
				delete(m.objects, event.Object.getMetadata().getKey())
			}
			m.mutex.Unlock()
			if event.Type == "ADDED" && onAdded != nil {
				go onAdded(event.Object)
			}
		}
	}()
	return nil
}

func (m *mirror[T]) findObject(namespace, name string) (found T, isFound bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	found, isFound = m.objects[namespace+"/"+name]
	return found, isFound
}

func (m *mirror[T]) listObjects(namespace string) []T {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.DeleteFunc(slices.Collect(maps.Values(m.objects)), func(next T) bool {
		return namespace != allNamespaces && next.getMetadata().Namespace != namespace
	})
}
