# All that you must change is in this file. README.md has the steps.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
namespace: lockstep

images:
  - name: lockstep
    newName: registry.example.com/lockstep
    newTag: 0.3.0

replicas:
  - name: lockstep-worker
    count: 4

# Every container's environment. A change restarts the pods.
configMapGenerator:
  - name: lockstep
    literals:
      - STORE=s3://crawl/cluster
      - NIGHTLY_INPUT=s3://crawl/links
      - NIGHTLY_OUTPUTS=s3://crawl/ranks
      - LOCKSTEP_LOG_FORMAT=json

labels:
  - pairs:
      app.kubernetes.io/name: lockstep
    includeSelectors: true

resources:
  - namespace.yaml
  - coordinator.yaml
  - worker.yaml
  - nightly.yaml
  - network-policy.yaml
