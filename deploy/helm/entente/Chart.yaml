apiVersion: v2
name: entente
description: The stores and gateways of one Entente network
type: application
# scripts/release sets both to its release.
version: 0.0.0
appVersion: 0.0.0
kubeVersion: ">=1.27.0-0"
