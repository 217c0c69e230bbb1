package kafka

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// metrics have no label that a client chooses, so there are few of them.
type metrics struct {
	registry           *prometheus.Registry
	connections        prometheus.Gauge
	requests, refusals *prometheus.CounterVec
	received, served   prometheus.Counter
	rewinds            prometheus.Counter
}

func newMetrics(consumers func() int) metrics {
	registry := prometheus.NewRegistry()
	add := promauto.With(prometheus.WrapRegistererWithPrefix("tallylog_kafka_", registry))
	add.NewGaugeFunc(prometheus.GaugeOpts{Name: "consumers", Help: "Kafka consumers that are in a group."}, func() float64 { return float64(consumers()) })
	return metrics{
		registry:    registry,
		connections: add.NewGauge(prometheus.GaugeOpts{Name: "connections", Help: "Open connections of Kafka clients."}),
		requests:    add.NewCounterVec(prometheus.CounterOpts{Name: "requests_total", Help: "Requests, by kind."}, []string{"api"}),
		refusals:    add.NewCounterVec(prometheus.CounterOpts{Name: "errors_total", Help: "Errors in answers, and refusals of records sent with acks=0, by Kafka's name for them."}, []string{"error"}),
		received:    add.NewCounter(prometheus.CounterOpts{Name: "received_records_total", Help: "Records that producers sent, with retries and refused ones."}),
		rewinds:     add.NewCounter(prometheus.CounterOpts{Name: "rewinds_total", Help: "Commits below a group's offset, which move nothing."}),
		served:      add.NewCounter(prometheus.CounterOpts{Name: "served_records_total", Help: "Records in the answers to fetches."}),
	}
}

// Metrics returns the gateway's own.
func (g *Gateway) Metrics() prometheus.Collector { return g.metrics.registry }

// Problem says why the gateway cannot serve, or is empty if the cluster has lately answered it.
func (g *Gateway) Problem() string {
	const lately, patience = 5 * time.Second, 2 * time.Second
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	if _, err := g.catalog.info.since(ctx, time.Now().Add(-lately)); err != nil {
		return "the cluster does not answer: " + err.Error()
	}
	if err := g.catalog.follow(ctx); err != nil {
		return err.Error()
	}
	return ""
}
