// Package codepages keeps only the pages of the executable that a role uses in its resident memory.
//
// One executable holds every role, and package initialization maps nearly all of it.
// See journal/decisions/executable-pages.md.
package codepages
