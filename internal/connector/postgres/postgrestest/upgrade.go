package postgrestest

// checksumsVersion is the first major version in which initdb enables data checksums.
const checksumsVersion = 18

// UpgradeFrom runs pg_upgrade --check, and then pg_upgrade, from old to s, which must be new. Both must be stopped.
func (s *Server) UpgradeFrom(old *Server) error {
	if old.Version < checksumsVersion && s.Version >= checksumsVersion {
		if err := s.runProgram("pg_checksums", "--disable", "--no-sync", s.GetDataDirectory()); err != nil {
			return err
		}
	}
	options := []string{"--username=postgres", "--no-sync", "--old-bindir", old.programDirectory, "--old-datadir", old.GetDataDirectory(), "--new-datadir", s.GetDataDirectory()}
	if err := s.runProgram("pg_upgrade", append(options, "--check")...); err != nil {
		return err
	}
	return s.runProgram("pg_upgrade", options...)
}
