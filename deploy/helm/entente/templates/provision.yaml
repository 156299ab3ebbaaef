{{- $stores := .Values.stores }}
{{- range $i := untilStep (sub $stores.count $stores.new | int) (int $stores.count) 1 }}
{{- $store := list $ "store" $i }}
{{- $name := include "entente.name" $store }}
{{- range list "data" "state" }}
---
# The StatefulSet takes it over by its name.
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: {{ . }}-{{ $name }}
  labels: {{- include "entente.labels" $store | nindent 4 }}
  annotations: {helm.sh/resource-policy: keep}
spec: {{- include "entente.claim" (index $stores .) | nindent 2 }}
{{- end }}
---
apiVersion: batch/v1
kind: Job
metadata:
  name: provision-{{ $name }}
  labels: {{- include "entente.labels" (list $ "provision") | nindent 4 }}
spec:
  backoffLimit: 0
  template:
    metadata:
      labels: {{- include "entente.labels" (list $ "provision") | nindent 8 }}
    spec:
      {{- include "entente.pod" $ | nindent 6 }}
      restartPolicy: Never
      # A volume may be made where its first pod runs.
      {{- $selector := deepCopy $stores.nodeSelector }}
      {{- with include "entente.zone" $store }}{{ $_ := set $selector "topology.kubernetes.io/zone" . }}{{ end }}
      nodeSelector: {{ toJson $selector }}
      tolerations: {{ toJson $stores.tolerations }}
      containers:
        - {{- include "entente.container" $ | nindent 10 }}
          args: [provision, /etc/entente]
          resources: {{ toJson $stores.resources }}
          volumeMounts:
            - {name: folder, mountPath: /etc/entente, readOnly: true}
            - {name: data, mountPath: /var/lib/entente/data}
            - {name: state, mountPath: /var/lib/entente/state}
      volumes:
        # The pod waits until the Secret is there.
        - {name: folder, secret: {secretName: {{ $name }}, defaultMode: 0440}}
        - {name: data, persistentVolumeClaim: {claimName: data-{{ $name }}}}
        - {name: state, persistentVolumeClaim: {claimName: state-{{ $name }}}}
{{- end }}
