package sim

import (
	"example.com/lodestar/internal/origin/dataset"
	"example.com/lodestar/internal/verify/history"
)

// keyChooser draws the keys of the load.
type keyChooser struct {
	*environment
	// hotKeys are the keys of the hot items, and two keys outside the data set.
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
	return &keyChooser{environment: e, hotKeys: hotKeys}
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
	return history.NewKey(k.random.IntN(len(dataset.Families)), k.random.Uint64N(k.Dataset.Items+4))
}
