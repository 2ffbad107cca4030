// Package affinity confines running processes to cores. It needs no privileges, and only Linux supports it.
package affinity
