# A pod that is replaced keeps its name and its volume, and so finds its checkpoints again.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: lockstep-worker
spec:
  # Workers advertise their addresses through the store, so no Service of this name is needed.
  serviceName: lockstep-worker
  podManagementPolicy: Parallel
  persistentVolumeClaimRetentionPolicy: {whenDeleted: Delete, whenScaled: Delete}
  volumeClaimTemplates:
    - metadata: {name: scratch}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 64Gi}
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
      # This must be at least the worker's --notice.
      terminationGracePeriodSeconds: 30
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        # The volume is given to this group, so that the image's user can write to it.
        fsGroup: 65532
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: worker
          image: lockstep
          args:
            - worker
            - --store=$(STORE)
            - --name=$(POD_NAME)
            - --machine=$(NODE_NAME)
            - --zone=$(ZONE)
            - --listen=0.0.0.0:7000
            - --advertise=$(POD_IP)
            - --http=0.0.0.0:7080
            - --threads=$(CPU_LIMIT)
            - --scratch=/scratch
          envFrom:
            - configMapRef: {name: lockstep}
            - secretRef: {name: lockstep-store}
          env:
            - name: POD_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - name: NODE_NAME
              valueFrom: {fieldRef: {fieldPath: spec.nodeName}}
            # Kubernetes 1.35 and later copy this label from the node. Without it the zone is empty, which means unknown.
            - name: ZONE
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
            - name: POD_IP
              valueFrom: {fieldRef: {fieldPath: status.podIP}}
            - name: CPU_LIMIT
              valueFrom: {resourceFieldRef: {resource: limits.cpu}}
          ports:
            - {name: cluster, containerPort: 7000}
            - {name: http, containerPort: 7080}
          # Every barrier waits for the slowest worker, so each is guaranteed all that it may use.
          # The worker reads its limit from the cgroup, and leaves part of it to the kernel.
          resources:
            requests: {cpu: "4", memory: 16Gi}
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
