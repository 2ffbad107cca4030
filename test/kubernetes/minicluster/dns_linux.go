package minicluster

import (
	"context"
	"net"
	"net/netip"
	"strings"
	"time"

	"golang.org/x/net/dns/dnsmessage"
)

type cachedAnswer struct {
	addresses []string
	expiresAt time.Time
}

// startDNS serves the names of Services and their pods, also to this process.
func (c *Cluster) startDNS() error {
	socket, err := net.ListenPacket("udp", dnsIP+":53")
	if err != nil {
		return err
	}
	net.DefaultResolver = &net.Resolver{PreferGo: true, Dial: func(ctx context.Context, _, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "udp", dnsIP+":53")
	}}
	go func() {
		cache, buffer := map[string]cachedAnswer{}, make([]byte, 1500)
		for {
			size, client, err := socket.ReadFrom(buffer)
			var query dnsmessage.Message
			if err != nil || query.Unpack(buffer[:size]) != nil || len(query.Questions) != 1 {
				continue
			}
			name := query.Questions[0].Name.String()
			if time.Now().After(cache[name].expiresAt) {
				cache[name] = cachedAnswer{c.resolveName(name), time.Now().Add(c.options.DNSCacheTime)}
			}
			if reply, err := buildReply(&query, cache[name].addresses).Pack(); err == nil {
				_, _ = socket.WriteTo(reply, client)
			}
		}
	}()
	return nil
}

func buildReply(query *dnsmessage.Message, addresses []string) *dnsmessage.Message {
	reply := &dnsmessage.Message{Header: dnsmessage.Header{ID: query.ID, Response: true, Authoritative: true}, Questions: query.Questions}
	if len(addresses) == 0 {
		reply.RCode = dnsmessage.RCodeNameError
	}
	for _, address := range addresses {
		if question := query.Questions[0]; question.Type == dnsmessage.TypeA {
			reply.Answers = append(reply.Answers, dnsmessage.Resource{
				Header: dnsmessage.ResourceHeader{Name: question.Name, Class: dnsmessage.ClassINET}, Body: &dnsmessage.AResource{A: netip.MustParseAddr(address).As4()},
			})
		}
	}
	return reply
}

// resolveName knows SERVICE.NAMESPACE and, for a headless Service, HOSTNAME.SERVICE.NAMESPACE, under svc.cluster.local.
func (c *Cluster) resolveName(name string) (addresses []string) {
	prefix, isInCluster := strings.CutSuffix(name, ".svc.cluster.local.")
	labels := strings.Split(prefix, ".")
	if !isInCluster || len(labels) < 2 || len(labels) > 3 {
		return nil
	}
	owner, isFound := c.services.findObject(labels[len(labels)-1], labels[len(labels)-2])
	switch isHeadless := owner.Spec.ClusterIP == "None"; {
	case isFound && !isHeadless && len(labels) == 2:
		return []string{owner.Spec.ClusterIP}
	case isHeadless && len(labels) == 3:
		for _, slice := range c.listEndpointSlices(owner) {
			for _, endpoint := range slice.Endpoints {
				if endpoint.Conditions.Ready && endpoint.Hostname == labels[0] {
					addresses = append(addresses, endpoint.Addresses...)
				}
			}
		}
	}
	return addresses
}
