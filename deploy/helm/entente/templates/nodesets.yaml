{{- range $role := list "store" "gateway" }}
{{- $set := list $ $role }}
{{- $values := index $.Values (print $role "s") }}
{{- $running := sub $values.count ($values.new | default 0) | int }}
{{- /* While every store is new, no node has its Secret yet. */}}
{{- if eq (int $.Values.stores.new) (int $.Values.stores.count) }}{{ $running = 0 }}{{ end }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ include "entente.name" $set }}
  labels: {{- include "entente.labels" $set | nindent 4 }}
spec:
  clusterIP: None
  # Nodes must find each other before any is ready.
  publishNotReadyAddresses: true
  selector: {{- include "entente.labels" $set | nindent 4 }}
  ports:
    - {name: home, port: 7401}
    {{- if eq $role "store" }}
    - {name: api, port: 7400}
    {{- end }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ include "entente.name" $set }}
  labels: {{- include "entente.labels" $set | nindent 4 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- include "entente.labels" $set | nindent 6 }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ include "entente.name" $set }}
  labels: {{- include "entente.labels" $set | nindent 4 }}
spec:
  serviceName: {{ include "entente.name" $set }}
  replicas: {{ $running }}
  # They start together, since no store is ready without a majority. An upgrade still takes one at a time.
  podManagementPolicy: Parallel
  updateStrategy: {type: RollingUpdate}
  minReadySeconds: 10
  selector:
    matchLabels: {{- include "entente.labels" $set | nindent 6 }}
  template:
    metadata:
      labels: {{- include "entente.labels" $set | nindent 8 }}
    spec:
      {{- include "entente.pod" $ | nindent 6 }}
      nodeSelector: {{ toJson $values.nodeSelector }}
      tolerations: {{ toJson $values.tolerations }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{- include "entente.labels" $set | nindent 18 }}
      containers:
        - {{- include "entente.container" $ | nindent 10 }}
          args: [serve, /etc/entente]
          resources: {{ toJson $values.resources }}
          env:
            - name: POD_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - {name: RUNTIME_DIRECTORY, value: /tmp}
          # There is no liveness probe. A store listens only once its logs are open, which can take long, and a restart would not help it.
          readinessProbe:
            periodSeconds: 2
            timeoutSeconds: 2
            {{- if eq $role "store" }}
            httpGet: {scheme: HTTPS, port: 7400, path: /readyz}
            {{- else }}
            tcpSocket: {port: 7401}
            {{- end }}
          volumeMounts:
            - {name: folders, mountPath: /etc/entente, subPathExpr: $(POD_NAME), readOnly: true}
            - {name: tmp, mountPath: /tmp}
            {{- if eq $role "store" }}
            - {name: data, mountPath: /var/lib/entente/data}
            - {name: state, mountPath: /var/lib/entente/state}
            {{- end }}
      volumes:
        - {{- include "entente.folders" (append $set (until (max 1 $running | int))) | nindent 10 }}
        - {name: tmp, emptyDir: {}}
  {{- if eq $role "store" }}
  volumeClaimTemplates:
    {{- range list "data" "state" }}
    - metadata: {name: {{ . }}}
      spec: {{- include "entente.claim" (index $values .) | nindent 8 }}
    {{- end }}
  {{- end }}
{{- end }}
