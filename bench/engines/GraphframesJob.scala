// GraphFrames' connected components, from tab-separated edges to Parquet. Prints the seconds of each phase as JSON.

import org.apache.spark.sql.SparkSession
import org.graphframes.GraphFrame

object GraphframesJob {
  def main(arguments: Array[String]): Unit = {
    val Array(input, output, algorithm, partitions) = arguments
    val spark = SparkSession.builder().config("spark.sql.shuffle.partitions", partitions).getOrCreate()

    val (graph, load) = Phases.timed {
      val edges = spark.read.option("sep", "\t").schema("src long, dst long").csv(s"$input/*.tsv").cache()
      val graph = GraphFrame.fromEdges(edges)
      graph.vertices.count()
      graph
    }
    val (labels, compute) = Phases.timed {
      // Without a threshold, it leaves skewed joins to Spark's adaptive execution.
      graph.connectedComponents.setAlgorithm(algorithm).setUseLocalCheckpoints(true).setBroadcastThreshold(-1).run()
    }
    val (_, write) = Phases.timed(labels.select("id", "component").toDF("id", "value").write.parquet(output))
    Phases.print(load, compute, write)
    spark.stop()
  }
}
