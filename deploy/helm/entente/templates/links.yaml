{{- range $i := until (int (ternary .Values.gateways.count 0 (ne .Values.gateways.linkService ""))) }}
{{- $name := include "entente.name" (list $ "gateway" $i) }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ $name }}-link
  labels: {{- include "entente.labels" (list $ "gateway") | nindent 4 }}
spec:
  type: {{ $.Values.gateways.linkService }}
  selector:
    statefulset.kubernetes.io/pod-name: {{ $name }}
  ports:
    - {name: link, port: 7402}
{{- end }}
