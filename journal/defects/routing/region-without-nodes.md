# A Go client could not start in a region without nodes

- **Found by** the simulation, which then worked around it by restarting such a client without a region.
- **Symptom.** `client.New` failed once `Options.Region` had left the map, although other regions could serve it.
- **Cause.** The map was the only list of regions, and the check for a misspelled one used it.
- **Fix.** A client with a region asks its addresses for the regions of the config file, in version 3 of the native protocol. A misspelled region is still an error. The simulation's workaround is deleted.
- **Tests.** `TestClientStartsInARegionWithoutNodes` failed without it.
- **Rejected.** Dropping the check: a misspelled region would silently send all traffic to other regions.
- **Cost.** One more round trip in `New` against a server of an earlier release, for which the old check still applies.
