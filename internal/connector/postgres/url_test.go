package postgres

import (
	"cmp"
	"errors"
	"net/url"
	"path/filepath"
	"strings"
	"testing"

	"example.com/lodestar/internal/config"
)

// libpqParameters has each keyword of libpq 18 besides host, port and user, with a valid value.
const libpqParameters = `hostaddr=127.0.0.1 dbname=postgres password=secret passfile=/dev/null require_auth=none channel_binding=prefer connect_timeout=10
	client_encoding=LATIN1 options=-c%20geqo%3Doff application_name=shop fallback_application_name=shop keepalives=1 keepalives_idle=5 keepalives_interval=5
	keepalives_count=5 tcp_user_timeout=1000 replication=false gssencmode=prefer sslmode=prefer requiressl=0 sslnegotiation=postgres sslcompression=0
	sslcert=client.crt sslkey=client.key sslkeylogfile=keys.log sslpassword=secret sslcertmode=allow sslrootcert=root.crt sslcrl=root.crl sslcrldir=crls sslsni=1
	requirepeer=nobody ssl_min_protocol_version=TLSv1.2 ssl_max_protocol_version=TLSv1.3 min_protocol_version=3.0 max_protocol_version=latest krbsrvname=postgres
	gsslib=gssapi gssdelegation=0 scram_client_key=AAAA scram_server_key=AAAA service=shop target_session_attrs=primary load_balance_hosts=random
	oauth_issuer=issuer oauth_client_id=shop oauth_client_secret=secret oauth_scope=read`

func (f *testFleet) checkURL() (err error) {
	f.config.CheckSettings(func(_, problem string) { err = errors.New(problem) })
	return cmp.Or(err, CheckReady(f.Context(), f.config))
}

func TestEveryLibpqParameterWorksOrIsNamed(t *testing.T) {
	f := newFleet(t, productsSchema)
	f.config.Tables = []config.PostgresTable{priceTable}
	f.setUpDatabase()
	for parameter := range strings.FieldsSeq(libpqParameters) {
		name, _, _ := strings.Cut(parameter, "=")
		f.config.URL = f.server.GetURL() + "&" + parameter
		if err := f.checkURL(); err != nil && !strings.Contains(strings.ReplaceAll(err.Error(), "&"+parameter, ""), name) {
			t.Errorf("with %s the error is %v, expected none or one that names the parameter", parameter, err)
		}
	}
	host := url.QueryEscape(filepath.Dir(f.server.GetDataDirectory()))
	for _, f.config.URL = range []string{
		"postgresql://postgres@" + host + "/postgres", "postgres://postgres@" + host + ":5432", "postgres://postgres@" + host + ":1," + host + ":5432/postgres",
		"postgresql://?user=postgres&host=" + host,
	} {
		if err := f.checkURL(); err != nil {
			t.Errorf("%s fails with %v", f.config.URL, err)
		}
	}
}
