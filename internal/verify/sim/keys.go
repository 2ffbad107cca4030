package sim

import (
	"slices"

	"example.com/lodestar/internal/origin/dataset"
	"example.com/lodestar/internal/verify/history"
)

// absentItemCount items beyond the data set have keys in the load.
const absentItemCount = 4

// keyChooser draws the keys of the load.
type keyChooser struct {
	*environment
	// hotKeys are the keys of the hot items, two keys outside the data set, and one for each shard that has none of those.
	hotKeys []history.Key
	// focusKey gets half of the load, until the next one is drawn.
	focusKey history.Key
}

func newKeyChooser(e *environment) *keyChooser {
	hotKeys := []history.Key{history.NewKey(0, e.Dataset.Items), history.NewKey(len(dataset.Families)-1, e.Dataset.Items+1)}
	for item := range uint64(e.HotItems) {
		for familyIndex := range dataset.Families {
			hotKeys = append(hotKeys, history.NewKey(familyIndex, item))
		}
	}
	for index := range int(e.Shards) {
		isInShard := func(key history.Key) bool { return key.LocateShard(e.Shards) == index }
		for item := uint64(0); !slices.ContainsFunc(hotKeys, isInShard); item++ {
			if key := history.NewKey(0, item); isInShard(key) {
				hotKeys = append(hotKeys, key)
			}
		}
	}
	return &keyChooser{environment: e, hotKeys: hotKeys}
}

// listServedKeys returns the hot keys that m answers.
func (k *keyChooser) listServedKeys(m *machine) []history.Key {
	return slices.DeleteFunc(slices.Clone(k.hotKeys), m.isForeignTo)
}

func (k *keyChooser) chooseHotKey() history.Key {
	if drawBool(k.random, 0.5) {
		return k.focusKey
	}
	return choose(k.random, k.hotKeys...)
}

// chooseKey returns a hot key, any base key, or a key that starts absent.
func (k *keyChooser) chooseKey() history.Key {
	if drawBool(k.random, 0.75) {
		return k.chooseHotKey()
	}
	return history.NewKey(k.random.IntN(len(dataset.Families)), k.random.Uint64N(k.Dataset.Items+absentItemCount))
}
