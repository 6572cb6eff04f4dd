# Workers keep nothing that must last, so any pod can take another's place.
apiVersion: apps/v1
kind: Deployment
metadata:
  name: lockstep-worker
spec:
  strategy:
    rollingUpdate: {maxSurge: 0, maxUnavailable: 25%}
  selector:
    matchLabels: {app.kubernetes.io/component: worker}
  template:
    metadata:
      labels: {app.kubernetes.io/component: worker}
    spec:
      topologySpreadConstraints:
        - topologyKey: kubernetes.io/hostname
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app.kubernetes.io/component: worker}
      # A hand-over takes 20 s at most.
      terminationGracePeriodSeconds: 30
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        seccompProfile: {type: RuntimeDefault}
      volumes:
        - name: scratch
          emptyDir: {}
      containers:
        - name: worker
          image: lockstep
          args:
            - worker
            - --store=$(STORE)
            - --name=$(POD_NAME)
            - --machine=$(NODE_NAME)
            - --listen=0.0.0.0:7000
            - --advertise=$(POD_IP)
            - --http=0.0.0.0:7080
            - --threads=$(CPU_LIMIT)
            - --memory=$(MEMORY_LIMIT_BYTES)
            - --scratch=/scratch
          envFrom:
            - configMapRef: {name: lockstep}
            - secretRef: {name: lockstep-store}
          env:
            - name: POD_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - name: NODE_NAME
              valueFrom: {fieldRef: {fieldPath: spec.nodeName}}
            - name: POD_IP
              valueFrom: {fieldRef: {fieldPath: status.podIP}}
            - name: CPU_LIMIT
              valueFrom: {resourceFieldRef: {resource: limits.cpu}}
            - name: MEMORY_LIMIT_BYTES
              valueFrom: {resourceFieldRef: {resource: limits.memory}}
          ports:
            - {name: cluster, containerPort: 7000}
            - {name: http, containerPort: 7080}
          # Every barrier waits for the slowest worker, so each is guaranteed all that it may use.
          resources:
            requests: {cpu: "4", memory: 16Gi, ephemeral-storage: 32Gi}
            limits: {cpu: "4", memory: 16Gi}
          volumeMounts:
            - {name: scratch, mountPath: /scratch}
          # Nothing answers until the store has.
          startupProbe:
            httpGet: {path: /healthz, port: http}
            periodSeconds: 2
            failureThreshold: 150
          readinessProbe:
            httpGet: {path: /healthz, port: http}
            timeoutSeconds: 5
          livenessProbe:
            httpGet: {path: /healthz, port: http}
            timeoutSeconds: 5
            failureThreshold: 6
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
---
# A job pauses below half of its workers, and the rest must have the memory for those that left.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: lockstep-worker
spec:
  maxUnavailable: 10%
  selector:
    matchLabels: {app.kubernetes.io/component: worker}
