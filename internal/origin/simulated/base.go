package simulated

import (
	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/origin/dataset"
)

// NewBase returns the base data set that settings describes.
func NewBase(settings config.BaseData) dataset.Dataset {
	sizes := settings.ValueSizes
	return dataset.Dataset{Items: settings.Items, PriceBytes: sizes.Price, StockBytes: sizes.Stock, CatalogBytes: sizes.Catalog, HasTextValues: settings.TextValues}
}
